# Functions, casts and regular expressions by XPath

## Problem

SPARQL defines its functions by XPath. Ours called Jena for every rare operand type, and were tested against
Jena, so they shared its faults: `ROUND(1e19)` went through a `long`, `PT1M - PT0.5S` was `PT9M5.5S`, the year
-44 lost a digit, `24:00:00` stayed on its day, and a cast kept the spelling `012`, which then joined with nothing.
Regular expressions were Java's. An unknown function was an expression error, so a typo gave no rows and status 200.

## Values

| Option | Outcome |
|---|---|
| Patch each Jena call | Rejected: the faults were in most of the operations that were examined |
| Our own dates, durations and casts | Not built. It would be a second implementation of a long specification, with tests from the same reading |
| **Saxon-HE behind the existing fast paths** | Chosen. It replaces Jena's values, and a new function is one line in `Functions` |

Integers, decimals, doubles and inline dates never reach Saxon. `ExpressionTest` compares those paths with Saxon on
all pairs of sample terms, and `function-cases.txt` holds over 300 cases written from the rules.

Saxon 12.10 is no perfect oracle either. The tests found that it adds two durations of 2 billion months to a
negative one (so operands are limited to a million years), that `substring` with a length of 2^57 is empty, and that
`a?^` does not match `"ab"`.

## Regular expressions

Nanoseconds per title of 40 to 120 characters, one thread, best of six passes, one run:

| Pattern | Java's syntax and engine | Saxon's engine | **Translated to Java's engine** |
|---|---|---|---|
| `kinase`, flag `i` | 466 | 510 | 83 |
| `^[a-f]\w+ \w{4} ` | 141 | 4,036 | 305 |
| `(kinase\|receptor).*s$`, flag `i` | 1,432 | 6,812 | 1,829 |
| `\d{3}` | 902 | 3,189 | 1,137 |

The last column includes the deadline checks and the search for required text, and the first does not. Saxon's
engine was preferred at first, but is 3 to 13 times slower, and has a backtracking limit instead of a way to cancel.
The translator sets no Java flag and expands case variants itself, because `\p{Lu}` must ignore the flag `i`.
`RegularExpressionTest` compares it with Saxon on 40,000 random patterns. Since it parses the pattern, it also
replaces two scanners that guessed at the syntax, one of which had put a deadline probe inside a character class.

Perl constructs that are errors in XPath, such as `\b` and `(?i)`, stay: real queries use them, and an error would
silently drop every row.

Jena compiles a constant pattern with Java's syntax while it parses. The tests missed that at first, because
constants are lifted out of a query before Jena sees it; they now run each case in both ways.

## Types derived from xsd:string

`"a"^^xsd:normalizedString = "a"` depended on the plan. The first fix compared such literals by value everywhere.
It passed for filters and key ranges and failed for `?a = ?b`, which becomes an index lookup on the premise that a
string equals only itself. Keeping it would have added a scan of all typed literals to each such lookup. SPARQL lists
only the derived numeric types as operands, so these literals now have an unknown datatype in every plan.

## Long numerals

A literal of 500,000 digits ran for 13 s past a timeout of 1 s. Jena converts a number to binary when it creates the
node, again when it makes an expression of it, and again when it prints it, each in quadratic time; and its tokenizer
grows its buffer in fixed steps. All four are now avoided. A limit on the length was rejected, because one stored
literal would then fail every sort over its predicate. `LongNumerals` keeps 8,192 digits and a sticky one, which
decides every comparison except with another such number, and those compare as text. A query with seven numerals of
400,000 digits takes 0.2 to 0.5 s.

## IRIs that only loads accepted

`<http://example.org/a|b>` cannot simply become a token, because `?a<f:g(?b)||?c>0` is valid SPARQL. The parser
tries the standard grammar first and the lenient token second, so no valid query changes its meaning.
