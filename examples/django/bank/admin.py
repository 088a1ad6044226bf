from django.contrib import admin
from django.urls import path

from .models import Account, Transfer

admin.site.register(Account, list_display=["owner", "balance"], search_fields=["owner__username"])
admin.site.register(Transfer, date_hierarchy="made_at")

urlpatterns = [path("admin/", admin.site.urls)]
