# One volume on several cores
