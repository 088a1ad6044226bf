from django.db import migrations, models
from django.db.models.functions import Now


class Migration(migrations.Migration):
    dependencies = [("bank", "0002_reshape_accounts")]
    operations = [
        migrations.CreateModel(
            "Transfer",
            [
                ("id", models.UUIDField(primary_key=True, serialize=False)),
                ("payer", models.ForeignKey("bank.account", models.PROTECT, related_name="paid")),
                ("payee", models.ForeignKey("bank.account", models.PROTECT, related_name="received")),
                ("amount", models.DecimalField(max_digits=18, decimal_places=2)),
                ("made_at", models.DateTimeField(db_default=Now())),
            ],
        ),
        migrations.AddIndex("transfer", models.Index(fields=["payer", "-made_at"], name="statement")),
    ]
