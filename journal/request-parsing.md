# Request parsing

## Problem

Jena parses and compiles a typical query in 80 to 100 us and an `INSERT DATA` of 25 triples in about 0.6 ms,
more than executing either should take. Parameters follow a Zipf distribution, so most texts are new and a
cache keyed by text would rarely hit.

## Options

| Option | Outcome |
|---|---|
| Our own full parser | Not built: a second grammar to keep conformant, for the misses only |
| A lexer that guesses which constants are predicates | Not built: it needs the grammar's state for paths, `VALUES`, collections and property lists, and a wrong guess is a wrong answer |
| A lexer that finds all constants, and Jena to classify them once per skeleton | Chosen (`ShapeCache`) |

On a miss each constant is replaced by a marker, Jena parses that text, and the markers' positions in the
algebra say which can be parameters. Anything the lexer is unsure of goes to Jena with its constants in place.
Two fuzz tests compare both paths with Jena on text made of token fragments.

One thread, best of 15 passes, on a shared 32-vCPU EPYC guest that was busy:

| Input | Jena | Ours |
|---|---|---|
| The 38 sample queries of the workload driver, mean | 80 us | 1.0 us |
| `INSERT DATA`, 25 triples | 578 us | 4.4 us |

## Wrong guesses

- The first version had a fast path only for `INSERT DATA` and `DELETE DATA`, on the guess that other updates are
  rare. A quarter of the driver's commits are `DELETE {..} INSERT {..} WHERE {..}`, and at 2,000 commits/s Jena's
  lexer took 17 to 20% of all node CPU. After the change, everything in `executeUpdate`, interning included, is 15%.
- Putting those updates through the shape cache is not enough: their templates list 1 to 50 statements, and each
  list of predicates would be a shape. Templates without variables are now parsed like data, and only the `WHERE`
  clause is a shape.
- Markers were IRIs at first. An IRI is valid where a literal is not, so a miss also had to parse the original text.
  Literal markers removed one of three parses.
- Jena resolves absolute IRIs too, which removes `/../`. A query then cannot name an IRI that N-Triples stored as
  written, and a W3C test requires that it can. `JenaParser` overrides this.
- Jena's SPARQL 1.1 grammar recurses once per triple, and its visitors once per operand. An `INSERT DATA` of 20,000
  statements that missed the fast path, and a `UNION` of 3,000 branches, overflowed the stack. Long text is now parsed
  on a thread with a 64 MiB stack, and associative chains are regrouped to logarithmic depth before any other pass.
