#!/usr/bin/env python3
"""Writes N-Triples whose literals are random excerpts of a text file.

Usage: generate_literals.py TEXT_FILE LITERAL_COUNT
Each subject has an rdfs:label of 2 to 6 words and an rdfs:comment of 5 to 20.
"""

import json
import random
import sys
from pathlib import Path

WORD_COUNT_RANGES = {"label": (2, 6), "comment": (5, 20)}


def write_triples(words: list[str], literal_count: int) -> None:
    generator = random.Random(1)
    for subject in range(literal_count // len(WORD_COUNT_RANGES)):
        for name, word_count_range in WORD_COUNT_RANGES.items():
            start = generator.randrange(len(words))
            text = " ".join(words[start : start + generator.randint(*word_count_range)])
            sys.stdout.write(
                f"<http://example.org/s{subject}> <http://www.w3.org/2000/01/rdf-schema#{name}>"
                f" {json.dumps(text)} .\n"
            )


if __name__ == "__main__":
    if len(sys.argv) != 3:
        sys.exit(__doc__)
    write_triples(Path(sys.argv[1]).read_text(errors="ignore").split(), int(sys.argv[2]))
