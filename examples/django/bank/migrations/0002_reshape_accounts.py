from django.db import migrations, models


class Migration(migrations.Migration):
    dependencies = [("bank", "0001_accounts")]
    operations = [
        migrations.RenameField("account", "holder", "owner"),
        migrations.AlterField(
            "account",
            "balance",
            models.DecimalField(max_digits=18, decimal_places=2, db_comment="Never negative", default=0),
            preserve_default=False,
        ),
        migrations.AddField("account", "currency", models.CharField(max_length=3, default="EUR")),
        migrations.AddField("account", "profile", models.JSONField(default=dict)),
        migrations.AddConstraint(
            "account", models.CheckConstraint(condition=models.Q(balance__gte=0), name="no_overdraft")
        ),
        migrations.AddConstraint(
            "account", models.UniqueConstraint(fields=["owner", "currency"], name="one_for_each_currency")
        ),
    ]
