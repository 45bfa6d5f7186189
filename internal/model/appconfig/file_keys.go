package appconfig

import (
	"maps"
	"slices"

	cirrusv1 "cirrus.example/cirrus/api/cirrus/v1"
)

// listKeys returns the variables, secrets and settings that r sets.
func listKeys(r *request) *cirrusv1.ConfigFileKeys {
	keys := &cirrusv1.ConfigFileKeys{Variables: append(slices.Sorted(maps.Keys(r.Env)), slices.Sorted(maps.Keys(r.Secrets))...)}
	for field := range r.Settings.ProtoReflect().Range {
		keys.Settings = append(keys.Settings, string(field.Name()))
	}
	slices.Sort(keys.Settings)
	return keys
}

// removeKeys deletes from keys, which may be nil, those that are in overridden.
func removeKeys(keys, overridden *cirrusv1.ConfigFileKeys) {
	if keys != nil {
		keys.Variables = slices.DeleteFunc(keys.Variables, func(name string) bool { return slices.Contains(overridden.Variables, name) })
		keys.Settings = slices.DeleteFunc(keys.Settings, func(name string) bool { return slices.Contains(overridden.Settings, name) })
	}
}
