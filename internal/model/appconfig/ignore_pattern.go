package appconfig

import (
	"errors"
	"fmt"
	"path"
	"regexp"
	"strings"

	"golang.org/x/text/encoding/charmap"
)

// ignorePattern is one line in the syntax of gitignore(5). It is translated to a
// regular expression, so a match takes linear time whatever the wildcards.
type ignorePattern struct {
	// expression matches the result of widenBytes.
	expression                 *regexp.Regexp
	isNegated, isDirectoryOnly bool
	// isAnchored means that expression applies to the whole path, and not to its last element.
	isAnchored bool
	// hasLiteralName means that the last element has no wildcard.
	hasLiteralName bool
}

var (
	// trailingSpaces captures a line without the trailing spaces that no backslash escapes.
	trailingSpaces = regexp.MustCompile(`^((?:\\.|[^\\])*?) *$`)
	// bracketElement matches a named class, or one byte with an optional end of a range.
	bracketElement = regexp.MustCompile(`^(?:(\[:[^\]]*:\])|\\?(.)(?:-(?:\\(.)|([^\]])))?)`)
)

// widenBytes maps each byte to the rune with its value, because git's wildcards match bytes.
func widenBytes(text string) string {
	widened, _ := charmap.ISO8859_1.NewDecoder().String(text) // Every byte is valid.
	return widened
}

// parseIgnorePattern returns nil for a blank line or a comment.
func parseIgnorePattern(line string) (*ignorePattern, error) {
	glob := trailingSpaces.ReplaceAllString(widenBytes(line), "$1")
	if glob == "" || glob[0] == '#' {
		return nil, nil
	}
	pattern := &ignorePattern{}
	glob, pattern.isNegated = strings.CutPrefix(glob, "!")
	glob, pattern.isDirectoryOnly = strings.CutSuffix(glob, "/")
	pattern.isAnchored = strings.Contains(glob, "/")
	pattern.hasLiteralName = !strings.ContainsAny(path.Base(glob), "*?[")
	expression, err := translateGlob(strings.TrimPrefix(glob, "/"))
	if err == nil {
		pattern.expression, err = regexp.Compile("(?s)^" + expression + "$")
	}
	return pattern, err
}

// matchPath takes a result of widenBytes. It does not consider the path's parent directories.
func (p *ignorePattern) matchPath(widenedPath string, isDirectory bool) bool {
	if !p.isAnchored {
		widenedPath = path.Base(widenedPath)
	}
	return (isDirectory || !p.isDirectoryOnly) && p.expression.MatchString(widenedPath)
}

func translateGlob(glob string) (string, error) {
	var expression strings.Builder
	for rest := glob; rest != ""; {
		isElementStart := len(rest) == len(glob) || glob[len(glob)-len(rest)-1] == '/'
		part, length := regexp.QuoteMeta(rest[:1]), 1
		switch rest[0] {
		case '?':
			part = "[^/]"
		case '*':
			part, length = translateAsterisks(rest, isElementStart)
		case '[':
			var err error
			if part, length, err = translateBracket(rest); err != nil {
				return "", err
			}
		case '\\':
			if len(rest) == 1 {
				return "", errors.New(`it ends with a backslash; separate directories with "/"`)
			}
			part, length = regexp.QuoteMeta(rest[1:2]), 2
		}
		expression.WriteString(part)
		rest = rest[length:]
	}
	return expression.String(), nil
}

// translateAsterisks translates the first length bytes of glob, which starts with an asterisk.
func translateAsterisks(glob string, isElementStart bool) (expression string, length int) {
	rest := strings.TrimLeft(glob, "*")
	length = len(glob) - len(rest)
	switch isRecursive := isElementStart && length > 1; {
	case isRecursive && rest == "":
		return ".*", length
	case isRecursive && rest[0] == '/':
		return "(?:.*/)?", length + 1
	}
	return "[^/]*", length
}

// translateBracket translates the bracket expression in the first length bytes of glob.
func translateBracket(glob string) (expression string, length int, err error) {
	rest, class := glob[1:], "["
	if strings.HasPrefix(rest, "!") || strings.HasPrefix(rest, "^") {
		rest, class = rest[1:], "[^"
	}
	for isFirst := true; isFirst || !strings.HasPrefix(rest, "]"); isFirst = false {
		element := bracketElement.FindStringSubmatch(rest)
		if element == nil {
			return "", 0, errors.New(`a "[" has no "]"; write "\[" for the character itself`)
		}
		rest, class = rest[len(element[0]):], class+element[1]
		if bounds := []rune(element[2] + element[3] + element[4]); len(bounds) > 0 {
			class += fmt.Sprintf(`\x%02x-\x%02x`, bounds[0], max(bounds[0], bounds[len(bounds)-1]))
		}
	}
	members, err := regexp.Compile(class + "]")
	if err != nil {
		return "", 0, err
	}
	// A bracket expression never matches "/". NUL is in no path, and keeps the class non-empty.
	expression = `[\x00`
	for member := range rune(256) {
		if member != '/' && members.MatchString(string(member)) {
			expression += fmt.Sprintf(`\x%02x`, member)
		}
	}
	return expression + "]", len(glob) - len(rest) + 1, nil
}
