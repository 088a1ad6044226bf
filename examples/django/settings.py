import os

DATABASES = {
    "default": {
        "ENGINE": "django.db.backends.postgresql",
        # The rest of the address comes from PGHOST, PGPORT and PGUSER.
        "NAME": os.environ["PGDATABASE"],
        # Django retries no conflict, so it needs what is PostgreSQL's default and is not Ledgerline's.
        "OPTIONS": {"options": r"-c default_transaction_isolation=read\ committed"},
    }
}

INSTALLED_APPS = [
    "django.contrib.admin",
    "django.contrib.auth",
    "django.contrib.contenttypes",
    "django.contrib.messages",
    "django.contrib.postgres",
    "django.contrib.sessions",
    "bank",
]
MIDDLEWARE = [
    "django.contrib.sessions.middleware.SessionMiddleware",
    "django.contrib.auth.middleware.AuthenticationMiddleware",
    "django.contrib.messages.middleware.MessageMiddleware",
]
TEMPLATES = [
    {
        "BACKEND": "django.template.backends.django.DjangoTemplates",
        "APP_DIRS": True,
        "OPTIONS": {
            "context_processors": [
                "django.contrib.auth.context_processors.auth",
                "django.contrib.messages.context_processors.messages",
                "django.template.context_processors.request",
            ]
        },
    }
]
ROOT_URLCONF = "bank.admin"
STATIC_URL = "static/"
DEFAULT_AUTO_FIELD = "django.db.models.BigAutoField"
SECRET_KEY = "only for this example"
TIME_ZONE = "Europe/Lisbon"
