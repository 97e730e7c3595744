package org.nunatak.query.text;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import com.google.common.collect.TreeRangeSet;
import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.apache.jena.graph.Node;
import org.apache.jena.graph.NodeFactory;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.nunatak.expression.TextPredicate.Fragment;
import org.nunatak.lexicon.Lexicon;
import org.nunatak.lexicon.LexiconStore;
import org.nunatak.runtime.CorruptDataException;
import org.nunatak.runtime.SystemEnvironment;
import org.nunatak.term.IriTemplates;
import org.nunatak.term.TermBatch;
import org.nunatak.term.TermBatchBuilder;
import org.nunatak.term.TermIds;
import org.nunatak.term.TermNodes;

/** Compares searches with a scan of a list, at every stage of building the index. */
class TextIndexTest {
  private static final List<String> SYLLABLES =
      List.of("ab", "ab", "ab", "ba", "K", "in", "ase", " ", "é", "Ж", "😀", "1", "27", "xq", "-");

  @TempDir Path directory;

  private final Random random = new Random(1);
  private final Map<Long, String> foldedTextsById = new HashMap<>();
  private SystemEnvironment environment;
  private Lexicon lexicon;
  private TextIndex index;

  @BeforeEach
  void openIndex() {
    environment = new SystemEnvironment(directory.resolve("lexicon"));
    lexicon = LexiconStore.open(environment, environment.getDisk(), 64 << 20);
    index = new TextIndex(lexicon, directory.resolve("index"));
  }

  @AfterEach
  void closeLexicon() {
    lexicon.close();
    environment.close();
  }

  @Test
  void findsWhatScanFinds() throws IOException {
    for (int termCount : new int[] {10, 1500, 100, 3000, 150_000, 2000, 63, 70_000}) {
      addTerms(termCount);
      do {
        checkSearches();
      } while (index.addSegment());
      assertThat(index.countUnindexedTerms()).isLessThan(TextIndex.MIN_SEGMENT_TERM_COUNT);
    }
    assertThat(index.getState().segments())
        .anyMatch(segment -> segment.bytes().getMemory().isMapped());
  }

  @Test
  void addsFullSegmentsOnlyAndStaysExact() throws IOException {
    addTerms(5000);
    assertThat(index.addFullSegment()).isFalse();
    assertThat(index.addSegment()).isTrue();
    addTerms(100_000);
    do {
      checkSearches();
    } while (index.addFullSegment());
    assertThat(index.getState().segments())
        .isNotEmpty()
        .allMatch(segment -> segment.bytes().getMemory().isMapped());
    assertThat(index.countUnindexedTerms()).isLessThan(TextSegment.MAX_TERM_COUNT);
  }

  @Test
  void staysExactWhenShardIsDroppedAndRefilled() throws IOException {
    addTerms(5000);
    index.addSegment();
    TermBatch shard = lexicon.readTerms(7, 0, Integer.MAX_VALUE);
    lexicon.dropShard(7);
    assertThat(index.addSegment()).isFalse();
    lexicon.intern(shard);
    addTerms(5000);
    index.addSegment();
    checkSearches();
  }

  @Test
  void reopensItsFilesAndExtendsThem() throws IOException {
    buildTwoFiles();
    long unindexedTermCount = index.countUnindexedTerms();

    reopenIndex();

    assertThat(index.countUnindexedTerms()).isEqualTo(unindexedTermCount);
    assertThat(index.addSegment()).isTrue();
    assertThat(validateAllShards()).isEqualTo(TextIndex.Validity.VALID);
    checkSearches();
  }

  @Test
  void detectsRolledBackAndDivergedShard() throws IOException {
    buildTwoFiles();
    assertThat(validateAllShards()).isEqualTo(TextIndex.Validity.VALID);
    TermBatch shard = lexicon.readTerms(7, 0, Integer.MAX_VALUE);

    lexicon.dropShard(7);
    lexicon.intern(shard.viewTerm(0));
    assertThat(validateAllShards()).isEqualTo(TextIndex.Validity.STALE);

    lexicon.intern(shard.viewTerm(2));
    lexicon.intern(shard);
    reopenIndex();
    index.addSegment();
    assertThat(validateAllShards()).isEqualTo(TextIndex.Validity.STALE);

    index.discardSegments();
    assertThat(directory.resolve("index")).isEmptyDirectory();
  }

  @Test
  void reopensOnlyIntactConsecutiveFiles() throws IOException {
    buildTwoFiles();
    Path secondFile = directory.resolve("index/segment-1");
    byte[] damaged = Files.readAllBytes(secondFile);
    damaged[damaged.length / 2] ^= 1;
    byte[] misplaced = Files.readAllBytes(directory.resolve("index/segment-0"));

    for (byte[] contents : List.of(damaged, misplaced, new byte[0])) {
      index.closeSegments();
      Files.write(secondFile, contents);
      reopenIndex();
      assertThat(index.getState().segments()).hasSize(1);
      assertThat(secondFile).doesNotExist();
    }
    assertThat(index.addFullSegment()).isTrue();
    checkSearches();
  }

  private void buildTwoFiles() throws IOException {
    addTerms(100_000);
    assertThat(index.addFullSegment()).isTrue();
    assertThat(index.addFullSegment()).isTrue();
  }

  private void reopenIndex() throws IOException {
    index.closeSegments();
    index = new TextIndex(lexicon, directory.resolve("index"));
    index.openStoredSegments();
  }

  private TextIndex.Validity validateAllShards() {
    return index.validateShards(index.getState(), selectAllShards());
  }

  @Test
  void staysExactWhenItShrinksAndGrowsAgain() throws IOException {
    addTerms(150_000);
    assertThat(index.addFullSegment()).isTrue();
    long firstFileBytes = index.getFileBytes();
    assertThat(index.addFullSegment()).isTrue();
    MemorySegment secondMapping = index.getState().segments().getLast().bytes().getMemory();

    index.shrinkFiles(firstFileBytes);

    assertThat(index.getFileBytes()).isEqualTo(firstFileBytes);
    assertThat(secondMapping.scope().isAlive()).isFalse();
    checkSearches();
    assertThat(index.addFullSegment()).isTrue();
    checkSearches();
  }

  @Test
  void staysExactWhenNoFileCanBeWritten() throws IOException {
    Files.createFile(directory.resolve("index"));
    addTerms(100_000);
    assertThatThrownBy(index::addSegment).isInstanceOf(IOException.class);
    checkSearches();
  }

  @Test
  void damageAnywhereGivesTheRightMatchesOrAnException() throws IOException {
    addTerms(1500);
    index.addSegment();
    Fragment fragment = new Fragment("Kinase", false, false);
    long[] expectedBounds = searchShards(fragment, selectAllShards(), 1 << 20);
    assertThat(expectedBounds).isNotEmpty();
    MemorySegment memory = index.getState().segments().getFirst().bytes().getMemory();
    int failureCount = 0;
    for (long offset = 0; offset < memory.byteSize(); offset += Long.BYTES) {
      long word = memory.get(ValueLayout.JAVA_LONG_UNALIGNED, offset);
      memory.set(ValueLayout.JAVA_LONG_UNALIGNED, offset, 0);
      try {
        assertThat(searchShards(fragment, selectAllShards(), 1 << 20)).isEqualTo(expectedBounds);
      } catch (CorruptDataException _) {
        failureCount++;
      }
      memory.set(ValueLayout.JAVA_LONG_UNALIGNED, offset, word);
    }
    assertThat(failureCount).isPositive();

    memory.fill((byte) 0);
    index.discardSegments();
    do {
      checkSearches();
    } while (index.addSegment());
  }

  @Test
  void overlongTermIsAlwaysCandidate() throws IOException {
    Node overlong = NodeFactory.createLiteralString("z".repeat(1 << 20));
    long id = lexicon.intern(TermBatch.fromNodes(List.of(overlong)))[0];
    addTerms(2000);
    do {
      assertThat(searchShards(new Fragment("zzz", false, false), selectAllShards(), 10))
          .containsExactly(id, id + 1);
    } while (index.addSegment());
  }

  @Test
  void findsTemplatesWhoseIrisCanMatch() throws IOException {
    TermBatchBuilder templates = new TermBatchBuilder();
    for (String iri : List.of("urn:gene:GENE12", "urn:go:GO_007")) {
      byte[] term = TermNodes.toBytes(NodeFactory.createURI(iri));
      int numberStart = IriTemplates.findNumberStart(term, 0, term.length);
      IriTemplates.addTemplate(templates, term, 0, numberStart, term.length);
    }
    lexicon.intern(templates.build());
    addTerms(2000);
    long[] starts = LongStream.range(0, 3).map(IriTemplates::getFirstId).toArray();
    do {
      assertThat(searchShards(new Fragment("o_09", false, true), selectAllShards(), 10))
          .containsExactly(starts[1], starts[2]);
      assertThat(searchShards(new Fragment("URN:GE", true, false), selectAllShards(), 10))
          .containsExactly(starts[0], starts[1]);
      assertThat(searchShards(new Fragment("909", false, false), selectAllShards(), 10))
          .containsExactly(starts[0], starts[1], starts[1], starts[2]);
      assertThat(searchShards(new Fragment("gene9x", false, false), selectAllShards(), 10))
          .isEmpty();
    } while (index.addSegment());
  }

  @Test
  void frequentFragmentHasTooManyMatches() throws IOException {
    addTerms(5000);
    do {
      assertThat(searchShards(new Fragment("aba", false, false), selectAllShards(), 100)).isNull();
    } while (index.addSegment());
  }

  /** The case variants of regular expressions are the characters with an equal LCASE or UCASE. */
  @Test
  void foldingIsInvariantUnderCaseConversion() {
    List<String> differences = new ArrayList<>();
    for (int codePoint = 0; codePoint < 0x20000; codePoint++) {
      String character = Character.toString(codePoint);
      for (String text : List.of(character, "Α" + character, character + "Σ")) {
        String folded = FoldedText.foldCharacters(text);
        if (!folded.equals(FoldedText.foldCharacters(text.toLowerCase(Locale.ROOT)))
            || !folded.equals(FoldedText.foldCharacters(text.toUpperCase(Locale.ROOT)))
            || !folded.contains(FoldedText.foldCharacters(character))) {
          differences.add(text);
        }
      }
    }
    assertThat(differences).isEmpty();
  }

  private void addTerms(int count) {
    List<Node> nodes = new ArrayList<>();
    for (int element = 0; element < count; element++) {
      String text = generateText(14);
      nodes.add(
          switch (random.nextInt(4)) {
            case 0 -> NodeFactory.createURI(text + "/");
            case 1 -> NodeFactory.createLiteralLang(text, "ab");
            default -> NodeFactory.createLiteralString(text);
          });
    }
    long[] ids = lexicon.intern(TermBatch.fromNodes(nodes));
    for (int element = 0; element < count; element++) {
      Node node = nodes.get(element);
      String text = node.isURI() ? node.getURI() : node.getLiteralLexicalForm();
      foldedTextsById.put(ids[element], text.toLowerCase(Locale.ROOT).replace('é', 'e'));
    }
  }

  private void checkSearches() {
    for (int trial = 0; trial < 12; trial++) {
      String text = generateText(4) + generateText(1) + generateText(1) + generateText(1);
      Fragment fragment = new Fragment(text, random.nextInt(4) == 0, random.nextInt(4) == 0);
      BitSet shards = selectAllShards();
      shards.clear(0, trial % 2 * random.nextInt(TermIds.SHARD_COUNT));
      long[] bounds = searchShards(fragment, shards, 1 << 20);
      String expectedText = text.toLowerCase(Locale.ROOT).replace('é', 'e');
      String markedText =
          (fragment.isAtStart() ? "^" : "") + expectedText + (fragment.isAtEnd() ? "$" : "");
      Set<Long> expectedIds =
          foldedTextsById.entrySet().stream()
              .filter(entry -> entry.getValue().contains(expectedText))
              .filter(entry -> ("^" + entry.getValue() + "$").contains(markedText))
              .map(Map.Entry::getKey)
              .filter(id -> shards.get(TermIds.getShard(id)))
              .collect(Collectors.toSet());
      RangeSet<Long> actualIds = TreeRangeSet.create();
      for (int pair = 0; pair < bounds.length; pair += 2) {
        actualIds.add(Range.closedOpen(bounds[pair], bounds[pair + 1]));
      }
      assertThat(expectedIds).as("%s", fragment).allMatch(actualIds::contains);
      if (index.countUnindexedTerms() <= ShardSearch.MAX_UNINDEXED_TERM_COUNT) {
        assertThat(
                actualIds.asRanges().stream()
                    .mapToLong(ids -> ids.upperEndpoint() - ids.lowerEndpoint())
                    .sum())
            .as("%s", fragment)
            .isEqualTo(expectedIds.size());
      }
    }
  }

  private long[] searchShards(Fragment fragment, BitSet shards, int matchLimit) {
    TextQuery query = TextQuery.createQuery(List.of(List.of(fragment)), true);
    return new ShardSearch(lexicon, index.getState(), shards, query, matchLimit).findMatches();
  }

  private static BitSet selectAllShards() {
    BitSet shards = new BitSet();
    shards.set(0, TermIds.SHARD_COUNT);
    return shards;
  }

  private String generateText(int maxSyllableCount) {
    return random
        .ints(1 + random.nextInt(maxSyllableCount), 0, SYLLABLES.size())
        .mapToObj(SYLLABLES::get)
        .collect(Collectors.joining());
  }
}
