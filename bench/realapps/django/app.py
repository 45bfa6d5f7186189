"""Django with persistent database connections, which open on first use."""

import atexit
import hashlib
import hmac
import os
import random
import time
import uuid
from urllib.parse import urlsplit

from django.conf import settings
from django.core.wsgi import get_wsgi_application
from django.db import connection
from django.http import FileResponse, HttpRequest, HttpResponse, JsonResponse
from django.template import engines
from django.urls import path

database = urlsplit(os.environ.get("DATABASE_URL", ""))
settings.configure(
    SECRET_KEY=os.environ["SECRET"],
    ALLOWED_HOSTS=["*"],
    ROOT_URLCONF=__name__,
    INSTALLED_APPS=["django.contrib.auth", "django.contrib.contenttypes", "django.contrib.sessions"],
    MIDDLEWARE=[
        "django.middleware.security.SecurityMiddleware",
        "django.contrib.sessions.middleware.SessionMiddleware",
        "django.middleware.common.CommonMiddleware",
        "django.middleware.csrf.CsrfViewMiddleware",
        "django.contrib.auth.middleware.AuthenticationMiddleware",
    ],
    TEMPLATES=[{"BACKEND": "django.template.backends.django.DjangoTemplates"}],
    DATABASES={
        "default": {
            "ENGINE": "django.db.backends.postgresql",
            "HOST": database.hostname,
            "PORT": database.port,
            "USER": database.username,
            "NAME": database.path[1:],
            "CONN_MAX_AGE": 600,
        }
    },
)
application = get_wsgi_application()
page = engines["django"].from_string("<ul>{% for item in items %}<li>{{ item }}</li>{% endfor %}</ul>")
atexit.register(print, "shutdown complete")


def list_items(request: HttpRequest) -> list[str]:
    return [hashlib.md5(f"{request.GET.get('seed')}-{index}".encode()).hexdigest() for index in range(50)]


def sign_seed(request: HttpRequest) -> HttpResponse:
    return HttpResponse(hmac.new(settings.SECRET_KEY.encode(), request.GET["seed"].encode(), "sha256").hexdigest())


def query_digest(request: HttpRequest) -> HttpResponse:
    if not database.hostname:
        return HttpResponse(hashlib.md5(request.GET["seed"].encode()).hexdigest())
    with connection.cursor() as cursor:
        cursor.execute("SELECT md5(%s)", [request.GET["seed"]])
        return HttpResponse(cursor.fetchone()[0])


urlpatterns = [
    path("", lambda request: HttpResponse(page.render({"items": list_items(request)}))),
    path("items", lambda request: JsonResponse(list_items(request), safe=False)),
    path("sign", sign_seed),
    path("file", lambda _: FileResponse(open("data.txt", "rb"))),
    path("query", query_digest),
    path("probe", lambda _: HttpResponse(f"{uuid.uuid4()} {random.random()} {time.time() * 1000} {time.monotonic() * 1000}")),
]
