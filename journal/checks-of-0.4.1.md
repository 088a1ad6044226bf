# What was checked of 0.4.1
