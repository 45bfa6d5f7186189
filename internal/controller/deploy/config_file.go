package deploy

import (
	"fmt"
	"maps"
	"slices"

	"google.golang.org/protobuf/reflect/protoreflect"

	cirrusv1 "cirrus.example/cirrus/api/cirrus/v1"
	controllerv1 "cirrus.example/cirrus/api/controller/v1"
)

// A spec records which of its values came from the configuration file, so that a
// deploy is a three-way merge: a key that the file has lost is removed, and a value
// that a flag or an API call has set stays.

func setMembership(names []string, name string, isMember bool) []string {
	names = slices.DeleteFunc(names, func(candidate string) bool { return candidate == name })
	if isMember {
		return append(names, name)
	}
	return names
}

func listVariableNames(request *cirrusv1.DeployRequest) []string {
	return slices.AppendSeq(slices.Collect(maps.Keys(request.Env)), maps.Keys(request.Secrets))
}

func listSettingNames(request *cirrusv1.DeployRequest) (names []string) {
	for field := range request.Settings.ProtoReflect().Range {
		names = append(names, string(field.Name()))
	}
	return names
}

// subtractNames returns the names that are not in excluded.
func subtractNames(names, excluded []string) []string {
	excluded = slices.Sorted(slices.Values(excluded))
	return slices.DeleteFunc(slices.Clone(names), func(name string) bool {
		_, isFound := slices.BinarySearch(excluded, name)
		return isFound
	})
}

// mergeFileKeys returns the names whose value comes from the file after a request that
// changes the names in changed, and that says that those in declared are from the file.
func mergeFileKeys(previous, changed, declared []string) []string {
	return append(subtractNames(previous, changed), subtractNames(changed, subtractNames(changed, declared))...)
}

// applyConfigFile removes from spec what the file of request no longer has, and updates
// spec.ConfigFile. It runs before the values of request are applied.
func applyConfigFile(a *attempt, spec *controllerv1.RevisionSpec, request *cirrusv1.DeployRequest, defaults *cirrusv1.Settings) {
	keys, variableNames, settingNames := spec.ConfigFile, listVariableNames(request), listSettingNames(request)
	if request.ConfigFile != nil {
		for _, name := range subtractNames(keys.Variables, variableNames) {
			if unsetVariable(spec, name, a.getNextRevision()) {
				a.reportMerge(fmt.Sprintf("removing the variable %s, which the configuration file no longer sets", name))
			}
		}
		for _, name := range subtractNames(keys.Settings, settingNames) {
			field := defaults.ProtoReflect().Descriptor().Fields().ByName(protoreflect.Name(name))
			spec.Settings.ProtoReflect().Set(field, defaults.ProtoReflect().Get(field))
			a.reportMerge(fmt.Sprintf("resetting %s to its default, because the configuration file no longer sets it", name))
		}
		keys.Reset()
	}
	keys.Variables = mergeFileKeys(subtractNames(keys.Variables, request.UnsetEnv), variableNames, request.ConfigFile.GetVariables())
	keys.Settings = mergeFileKeys(keys.Settings, settingNames, request.ConfigFile.GetSettings())
}

// unsetVariable removes a variable or secret in the given revision, and reports whether spec had it.
func unsetVariable(spec *controllerv1.RevisionSpec, name string, revision uint64) (wasSet bool) {
	_, wasSet = spec.Env[name]
	if spec.SealedSecrets[name] != nil {
		spec.SecretVersions[name], wasSet = revision, true
	}
	delete(spec.Env, name)
	delete(spec.SealedSecrets, name)
	return wasSet
}

func (a *attempt) reportMerge(message string) {
	if a.progress != nil {
		a.progress(StepMerge, message)
	}
}
