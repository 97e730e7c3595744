package org.nunatak.server.warmup;

import java.time.LocalDate;
import java.util.List;
import java.util.SplittableRandom;
import java.util.StringJoiner;
import java.util.random.RandomGenerator;

/** Entities with skewed links and with a term of each encoding. */
final class SyntheticGraph {
  static final String NAMESPACE = "http://warm-up.invalid/schema#";
  static final String XSD = "http://www.w3.org/2001/XMLSchema#";
  static final int ENTITY_COUNT = 8000;
  static final int CLASS_COUNT = 3;

  /** The predicates {@code link0} and {@code link1} have one object, and the others up to three. */
  static final int LINK_COUNT = 4;

  private static final String RDF_TYPE = "<http://www.w3.org/1999/02/22-rdf-syntax-ns#type>";
  private static final List<String> WORDS =
      List.of(
          "alpha", "beta", "Gamma", "delta", "epsilon", "zeta", "eta", "theta", "iota", "kappa");
  private static final List<String> RARE_WORDS = List.of("\\\"quoted\\\"", "line\\n", "größe");

  private SyntheticGraph() {}

  /** Returns the whole graph as N-Triples. */
  static String formatGraph() {
    StringBuilder triples = new StringBuilder();
    for (int entity = 0; entity < ENTITY_COUNT; entity++) {
      triples.append(formatEntity(entity));
    }
    return triples.toString();
  }

  /** Returns the statements of {@code entity}, which may exceed {@link #ENTITY_COUNT}. */
  static String formatEntity(int entity) {
    RandomGenerator random = new SplittableRandom(entity);
    String subject = formatIri(entity) + " ";
    StringJoiner triples = new StringJoiner(" .\n" + subject, subject, " .\n");
    triples.add(RDF_TYPE + " " + formatName("Class" + entity % CLASS_COUNT));
    triples.add(formatName("name") + " " + formatKey(entity));
    triples.add(formatName("label") + " \"" + generateText(random, 3) + "\"@en");
    triples.add(formatName("category") + " \"" + chooseWord(random) + "\"");
    // A leading zero keeps a number from being inlined.
    String padding = entity % 50 == 0 ? "0" : "";
    triples.add(formatValue("integer", padding + random.nextInt(1000)));
    triples.add(formatValue("decimal", random.nextInt(1000) + "." + random.nextInt(10, 100)));
    triples.add(formatValue("date", LocalDate.ofEpochDay(random.nextInt(20_000)).toString()));
    if (random.nextBoolean()) {
      triples.add(formatName("text") + " \"" + generateText(random, random.nextInt(5, 60)) + "\"");
    }
    for (int link = 0; link < LINK_COUNT; link++) {
      for (int remaining = link < 2 ? 1 : random.nextInt(4); remaining > 0; remaining--) {
        int target = random.nextInt(1 + random.nextInt(ENTITY_COUNT));
        triples.add(formatName("link" + link) + " " + formatIri(target));
      }
    }
    return triples.toString();
  }

  /** Returns a templated IRI for an even {@code entity}, and a minted one for an odd one. */
  static String formatIri(int entity) {
    return "<http://warm-up.invalid/entity/" + entity + (entity % 2 == 0 ? ">" : "-minted>");
  }

  /** Returns the literal that identifies {@code entity}. */
  static String formatKey(int entity) {
    return "\"entity " + entity + " name\"";
  }

  static String chooseWord(RandomGenerator random) {
    return WORDS.get(random.nextInt(WORDS.size()));
  }

  private static String formatName(String localName) {
    return "<" + NAMESPACE + localName + ">";
  }

  private static String formatValue(String datatype, String lexicalForm) {
    return formatName(datatype) + " \"" + lexicalForm + "\"^^<" + XSD + datatype + ">";
  }

  private static String generateText(RandomGenerator random, int wordCount) {
    StringJoiner text = new StringJoiner(" ");
    for (int i = 0; i < wordCount; i++) {
      int index = random.nextInt(300);
      text.add(index < RARE_WORDS.size() ? RARE_WORDS.get(index) : chooseWord(random));
    }
    return text.toString();
  }
}
