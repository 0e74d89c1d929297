# Faults and sick machines at 100,000 tasks a second
