#!/usr/bin/env python3
"""The mapper: writes each word with a count of 1. `-D shortest=4` leaves out shorter words."""
import os
import sys

shortest = int(os.environ.get("shortest", "1"))
lines = 0
for line in sys.stdin.buffer:
    lines += 1
    for word in line.split():
        if len(word) >= shortest:
            sys.stdout.buffer.write(word + b"\t1\n")
print(f"reporter:counter:words,lines,{lines}", file=sys.stderr)
