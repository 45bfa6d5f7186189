package appconfig

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	"github.com/pelletier/go-toml/v2"
	"github.com/pelletier/go-toml/v2/unstable"

	cirrusv1 "cirrus.example/cirrus/api/cirrus/v1"
	"cirrus.example/cirrus/internal/model/naming"
)

const (
	// FileName is the optional configuration file in an app's directory.
	FileName = "cirrus.toml"

	maxFileSize = 256 << 10
)

// File is a parsed cirrus.toml.
type File struct {
	// Request holds what the file sets. A missing file counts as an empty one.
	// It may be sent only after CheckSecrets.
	Request *cirrusv1.DeployRequest
	// IncludesDirectory is nil unless the file says whether its directory is put on the image.
	IncludesDirectory *bool

	path        string
	lineNumbers map[string]int // by top-level key
	// secretErrors has, by name, why a secret of the file cannot be copied from the environment.
	secretErrors map[string]error
}

// LoadFile reads the cirrus.toml in directory.
func LoadFile(directory string) (*File, error) {
	file := &File{Request: &cirrusv1.DeployRequest{}, path: filepath.Join(directory, FileName), secretErrors: map[string]error{}}
	text, err := readOptionalText(file.path)
	if err != nil {
		return nil, err
	}
	err = file.parse(text)
	file.Request.ConfigFile = listKeys(file.Request)
	return file, err
}

func (f *File) parse(text []byte) error {
	if len(text) > maxFileSize {
		return fmt.Errorf("%s has %d bytes, above the maximum of %d", f.path, len(text), maxFileSize)
	}
	var document map[string]any
	if err := toml.Unmarshal(text, &document); err != nil {
		if decodeError, ok := errors.AsType[*toml.DecodeError](err); ok {
			lineNumber, _ := decodeError.Position()
			return fmt.Errorf("%s:%d: %w", f.path, lineNumber, err)
		}
		return fmt.Errorf("%s: %w", f.path, err)
	}
	f.lineNumbers = findLineNumbers(text)
	for _, key := range slices.SortedFunc(maps.Keys(document), func(a, b string) int { return cmp.Compare(f.lineNumbers[a], f.lineNumbers[b]) }) {
		if err := f.applyKey(key, document[key]); err != nil {
			return fmt.Errorf("%s:%d: %s: %w", f.path, f.lineNumbers[key], key, err)
		}
	}
	return nil
}

func findLineNumbers(text []byte) map[string]int {
	lineNumbers := map[string]int{}
	parser := &unstable.Parser{}
	parser.Reset(text)
	for isInTable := false; parser.NextExpression(); {
		expression := parser.Expression()
		if expression.Kind == unstable.KeyValue && isInTable {
			continue
		}
		isInTable = expression.Kind != unstable.KeyValue
		if keys := expression.Key(); keys.Next() && lineNumbers[string(keys.Node().Data)] == 0 {
			lineNumbers[string(keys.Node().Data)] = parser.Shape(keys.Node().Raw).Start.Line
		}
	}
	return lineNumbers
}

func (o Option) getKey() string { return strings.ReplaceAll(o.Flag, "-", "_") }

func (f *File) applyKey(key string, value any) (err error) {
	switch key {
	case "name":
		if f.Request.Service, err = formatScalar(value); err != nil {
			return err
		}
		return naming.ValidateName("service name", f.Request.Service)
	case "project":
		f.Request.Project, err = formatScalar(value)
		return err
	case "image":
		f.Request.Image, err = formatScalar(value)
		return err
	case "include_directory":
		return parseBoolean(fmt.Sprint(value), &f.IncludesDirectory)
	case "command":
		if _, isArray := value.([]any); !isArray {
			return errors.New(`expected an array such as ["node", "server.js"]`)
		}
		f.Request.Command, err = formatList(value)
		return err
	}
	validKeys := []string{"name", "project", "image", "include_directory", "command"}
	for _, option := range Options {
		if option.getKey() != key {
			validKeys = append(validKeys, option.getKey())
			continue
		}
		if number, isFloat := value.(float64); isFloat {
			value = strconv.FormatFloat(number, 'f', -1, 64)
		}
		if _, err := formatScalar(value); err != nil && !option.IsRepeatable {
			return err
		}
		values, err := formatList(value)
		if err != nil {
			return err
		}
		if key == "secret" {
			option.set = f.addFileSecret
		}
		return option.Apply(f.Request, values)
	}
	return fmt.Errorf("unknown key; the keys are %s", strings.Join(validKeys, ", "))
}

// addFileSecret defers an error of the environment to CheckSecrets, because a flag may override the secret.
func (f *File) addFileSecret(r *request, text string) error {
	err := addSecret(r, text)
	if err == nil || strings.Contains(text, "=") {
		return err
	}
	f.secretErrors[text] = fmt.Errorf("%s:%d: secret: %w", f.path, f.lineNumbers["secret"], err)
	return addSecret(r, text+"=")
}

// CheckSecrets returns an error if a secret of the file has no value. It must follow the last Override.
func (f *File) CheckSecrets() error {
	for _, name := range f.Request.GetConfigFile().GetVariables() {
		_, isSet := f.Request.Secrets[name]
		if err := f.secretErrors[name]; err != nil && isSet {
			return err
		}
	}
	return nil
}

// formatScalar refuses floats and dates, whose spelling (such as 1.10) the parser does not preserve.
func formatScalar(value any) (string, error) {
	switch value := value.(type) {
	case string:
		return value, nil
	case int64:
		return strconv.FormatInt(value, 10), nil
	case bool:
		return strconv.FormatBool(value), nil
	default:
		return "", fmt.Errorf("expected a quoted string or an integer, not %v", value)
	}
}

// formatList returns the elements of an array, the KEY=VALUE pairs of a table, or one scalar.
func formatList(value any) ([]string, error) {
	var texts []string
	switch value := value.(type) {
	case []any:
		for _, element := range value {
			text, err := formatScalar(element)
			if err != nil {
				return nil, err
			}
			texts = append(texts, text)
		}
	case map[string]any:
		for _, key := range slices.Sorted(maps.Keys(value)) {
			if key == "command" || key == "project" || slices.ContainsFunc(Options, func(option Option) bool { return option.getKey() == key }) {
				return nil, fmt.Errorf("the setting %s is inside this table; move it above the table's header", key)
			}
			text, err := formatScalar(value[key])
			if err != nil {
				return nil, fmt.Errorf("%s: %w", key, err)
			}
			texts = append(texts, key+"="+text)
		}
	default:
		return formatList([]any{value})
	}
	return texts, nil
}

// Override applies the values of a flag in place of what the file says about option.
func (f *File) Override(option Option, values []string) error {
	delete(f.lineNumbers, option.getKey())
	if err := option.Apply(f.Request, values); err != nil {
		return fmt.Errorf("--%s: %w", option.Flag, err)
	}
	overridden := &request{}
	err := option.Apply(overridden, values)
	removeKeys(f.Request.ConfigFile, listKeys(overridden))
	return err
}

// Locate returns "PATH:LINE: " if message, a controller's refusal, starts with
// the name of a setting that came from the file, and "" otherwise.
func (f *File) Locate(message string) string {
	for key, lineNumber := range f.lineNumbers {
		if strings.HasPrefix(message, key) {
			return fmt.Sprintf("%s:%d: ", f.path, lineNumber)
		}
	}
	return ""
}
