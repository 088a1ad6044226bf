# Rolling upgrades
