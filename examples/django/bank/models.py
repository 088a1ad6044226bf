from django.conf import settings
from django.db import models, transaction
from django.db.models import F, Q
from django.db.models.functions import Now


class Account(models.Model):
    owner = models.ForeignKey(settings.AUTH_USER_MODEL, models.CASCADE)
    currency = models.CharField(max_length=3, default="EUR")
    balance = models.DecimalField(max_digits=18, decimal_places=2, db_comment="Never negative")
    profile = models.JSONField(default=dict)

    class Meta:
        constraints = [
            models.CheckConstraint(condition=Q(balance__gte=0), name="no_overdraft"),
            models.UniqueConstraint(fields=["owner", "currency"], name="one_for_each_currency"),
        ]

    @transaction.atomic
    def pay(self, payee, amount, key):
        """Pays at most once for each key."""
        both = Account.objects.filter(pk__in=[self.pk, payee.pk])
        list(both.order_by("pk").select_for_update())
        details = {"payer": self, "payee": payee, "amount": amount}
        transfer, is_new = Transfer.objects.get_or_create(id=key, defaults=details)
        if is_new:
            both.filter(pk=self.pk).update(balance=F("balance") - amount)
            both.filter(pk=payee.pk).update(balance=F("balance") + amount)
        return transfer


class Transfer(models.Model):
    id = models.UUIDField(primary_key=True)
    payer = models.ForeignKey(Account, models.PROTECT, related_name="paid")
    payee = models.ForeignKey(Account, models.PROTECT, related_name="received")
    amount = models.DecimalField(max_digits=18, decimal_places=2)
    made_at = models.DateTimeField(db_default=Now())

    class Meta:
        indexes = [models.Index(fields=["payer", "-made_at"], name="statement")]
