package realapps

import (
	"cmp"
	"context"
	"crypto/hmac"
	"crypto/md5"
	"crypto/sha256"
	"fmt"
	"math"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
)

// AllRoutes are ordered by falling popularity. Each takes the query parameter seed.
var AllRoutes = []string{"/query", "/", "/items", "/sign", "/file"}

// Service is a deployment of an App with its own secret and files.
type Service struct {
	Name string
	App  App
	// Project, if set, replaces Name in data.txt, so that the services of a project can share one artifact.
	Project string
}

// ChooseRoute returns each route half as often as the one before it.
func (s Service) ChooseRoute(random *rand.Rand) string {
	for {
		if index := int(random.ExpFloat64() / math.Ln2); index < len(s.App.Routes) {
			return s.App.Routes[index]
		}
	}
}

// GetSecret returns the value of $SECRET.
func (s Service) GetSecret() string { return "secret-of-" + s.Name }

func (s Service) getFileContent() string {
	return strings.Repeat(cmp.Or(s.Project, s.Name)+"\n", 500)
}

// CreateDirectory fills outputDirectory with hard links to the files of buildDirectory, and adds data.txt.
func (s Service) CreateDirectory(ctx context.Context, buildDirectory, outputDirectory string) error {
	if err := runScript(ctx, `cp -al "$0/." .`, buildDirectory, outputDirectory); err != nil {
		return err
	}
	return os.WriteFile(filepath.Join(outputDirectory, "data.txt"), []byte(s.getFileContent()), 0o644)
}

// Verify returns an error unless body is the service's response for route and seed.
func (s Service) Verify(route, seed, body string) error {
	items := make([]string, 50)
	for index := range items {
		items[index] = fmt.Sprintf("%x", md5.Sum(fmt.Appendf(nil, "%s-%d", seed, index)))
	}
	var isExpected bool
	switch route {
	case "/":
		isExpected = strings.Contains(body, "<ul><li>"+strings.Join(items, "</li><li>")+"</li></ul>")
	case "/items":
		isExpected = strings.Join(strings.Fields(body), "") == `["`+strings.Join(items, `","`)+`"]`
	case "/query":
		isExpected = body == fmt.Sprintf("%x", md5.Sum([]byte(seed)))
	case "/sign":
		mac := hmac.New(sha256.New, []byte(s.GetSecret()))
		mac.Write([]byte(seed))
		isExpected = body == fmt.Sprintf("%x", mac.Sum(nil))
	case "/file":
		isExpected = body == s.getFileContent()
	}
	if !isExpected {
		return fmt.Errorf("%s%s?seed=%s returned the wrong body %.200q", s.Name, route, seed, body)
	}
	return nil
}
