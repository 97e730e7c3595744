package org.nunatak.bench.graph;

import java.util.ArrayList;
import java.util.List;

/**
 * The part of a protein's record that commits change: its revision number and its annotations.
 *
 * <p>A protein has an unbounded sequence of annotations. At each revision one interval of 1 to 5 of
 * them exists, and both ends of the interval advance by 0 to 4 per revision. The revision number
 * therefore determines the whole record. The generated graph holds revision 0.
 */
public final class Curation implements Property {
  public static final String REVISION = Vocabulary.SCHEMA + "revision";
  public static final String ANNOTATION = Vocabulary.SCHEMA + "annotation";
  public static final String ANNOTATION_CLASS = Vocabulary.SCHEMA + "Annotation";
  public static final String TERM = Vocabulary.SCHEMA + "term";
  public static final String SOURCE = Vocabulary.DCT + "source";
  public static final String EVIDENCE = Vocabulary.SCHEMA + "evidence";
  public static final String COMMENT = Vocabulary.RDFS + "comment";
  private static final int ANNOTATION_TRIPLE_COUNT = 6;
  public static final int MEAN_ANNOTATION_COUNT = 3;

  /** One functional annotation of a protein. */
  public record Annotation(Profile profile, long hash, long term, long paper, String evidence) {
    public String getIri() {
      String prefix = Vocabulary.RESOURCE + "annotation/";
      return profile == Profile.COMPACT
          ? prefix + Identifiers.formatLetters(hash, 'a')
          : Identifiers.formatUuid(prefix, hash);
    }

    public String getComment() {
      return Texts.createSentence(profile.reduceTextHash(hash), 6);
    }
  }

  /** The annotations that advancing a protein by one revision removes and adds. */
  public record Change(List<Annotation> removed, List<Annotation> added) {}

  Curation() {}

  @Override
  public Kind getKind() {
    return Kind.PROTEIN;
  }

  @Override
  public double getMeanTripleCount() {
    return 1 + MEAN_ANNOTATION_COUNT * ANNOTATION_TRIPLE_COUNT;
  }

  public List<Annotation> getAnnotations(LifeScienceGraph graph, long protein, long revision) {
    long seed = getSeed(graph, protein);
    return createAnnotations(
        graph, seed, getFirstIndex(seed, revision), getEndIndex(seed, revision));
  }

  /** Returns the change from {@code revision} to its successor. */
  public Change getChange(LifeScienceGraph graph, long protein, long revision) {
    long seed = getSeed(graph, protein);
    long oldEnd = getEndIndex(seed, revision);
    long newFirst = getFirstIndex(seed, revision + 1);
    return new Change(
        createAnnotations(graph, seed, getFirstIndex(seed, revision), Math.min(oldEnd, newFirst)),
        createAnnotations(
            graph, seed, Math.max(oldEnd, newFirst), getEndIndex(seed, revision + 1)));
  }

  /** Writes the triples of a revision number and of {@code annotations}. */
  public void writeRecord(
      LifeScienceGraph graph,
      String subject,
      long revision,
      List<Annotation> annotations,
      TripleBuffer output) {
    output.addInteger(subject, REVISION, revision);
    for (Annotation annotation : annotations) {
      String iri = annotation.getIri();
      output.addLink(subject, ANNOTATION, iri);
      output.addLink(iri, Vocabulary.TYPE, ANNOTATION_CLASS);
      output.addLink(iri, TERM, graph.getIri(Kind.TERM, annotation.term()));
      output.addLink(iri, SOURCE, graph.getIri(Kind.PAPER, annotation.paper()));
      output.addText(iri, EVIDENCE, annotation.evidence(), "");
      output.addText(iri, COMMENT, annotation.getComment(), "");
    }
  }

  @Override
  public void writeTriples(
      LifeScienceGraph graph, long entity, String subject, TripleBuffer output) {
    writeRecord(graph, subject, 0, getAnnotations(graph, entity, 0), output);
  }

  private static long getSeed(LifeScienceGraph graph, long protein) {
    return graph.hashValue(Kind.PROTEIN, ANNOTATION, protein);
  }

  private static long getFirstIndex(long seed, long revision) {
    return 2 * revision + Hashing.reduce(Hashing.mix(seed + 1, revision), 3);
  }

  private static long getEndIndex(long seed, long revision) {
    return 2 * revision
        + MEAN_ANNOTATION_COUNT
        + Hashing.reduce(Hashing.mix(seed + 2, revision), 3);
  }

  private static List<Annotation> createAnnotations(
      LifeScienceGraph graph, long seed, long first, long end) {
    List<Annotation> annotations = new ArrayList<>();
    for (long index = first; index < end; index++) {
      annotations.add(createAnnotation(graph, Hashing.mix(seed, index)));
    }
    return annotations;
  }

  public static Annotation createAnnotation(LifeScienceGraph graph, long hash) {
    return new Annotation(
        graph.getProfile(),
        hash,
        Hashing.reduceSkewed(hash, (int) graph.getBaseCount(Kind.TERM)),
        Hashing.reduce(Hashing.mix(hash, 1), graph.getBaseCount(Kind.PAPER)),
        Texts.selectSkewed(Texts.EVIDENCE_CODES, Hashing.mix(hash, 2)));
  }
}
