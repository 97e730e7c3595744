package org.nunatak.runtime;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class CodecEvolutionTest {
  sealed interface OldMessage {}

  @Tag(7)
  record OldItem(long id) implements OldMessage {}

  record OldEnvelope(List<OldItem> items, OldMessage message, int trailer) {}

  sealed interface Message {}

  @Tag(7)
  record Item(
      long id,
      @Since(4) long count,
      @Since(4) List<String> names,
      @Since(5) @Nullable Item child,
      @Since(value = 5, ignorable = true) @Nullable String hint)
      implements Message {}

  @Tag(8)
  @Since(5)
  record AddedMessage() implements Message {}

  record Envelope(List<Item> items, Message message, int trailer) {}

  enum Mode {
    ORIGINAL,
    @Since(5)
    ADDED
  }

  record Misordered(@Since(4) long count, long id) {}

  record WithoutDefault(@Since(4) OldItem item) {}

  private static final OldItem OLD_ITEM = new OldItem(9);
  private static final Item DEFAULT_ITEM = new Item(9, 0, List.of(), null, null);

  @Test
  void keepsTheEncodingOfRenamedTypesWithDefaultComponents() {
    assertSameEncoding(OldItem.class, OLD_ITEM, Item.class, DEFAULT_ITEM);
    assertSameEncoding(OldMessage.class, OLD_ITEM, Message.class, DEFAULT_ITEM);
    assertSameEncoding(
        OldEnvelope.class,
        new OldEnvelope(List.of(OLD_ITEM, OLD_ITEM), OLD_ITEM, 3),
        Envelope.class,
        new Envelope(List.of(DEFAULT_ITEM, DEFAULT_ITEM), DEFAULT_ITEM, 3));
  }

  @Property(seed = "1")
  void roundTripsAddedComponents(
      @ForAll boolean hasCount,
      @ForAll boolean hasNames,
      @ForAll boolean hasChild,
      @ForAll boolean hasHint) {
    Item item =
        new Item(
            1,
            hasCount ? 2 : 0,
            hasNames ? List.of("a") : List.of(),
            hasChild ? DEFAULT_ITEM : null,
            hasHint ? "" : null);
    assertSameEncoding(Item.class, item, Item.class, item);
    assertSameEncoding(Message.class, item, Message.class, item);
    Envelope envelope = new Envelope(List.of(item, DEFAULT_ITEM, item), item, 3);
    assertSameEncoding(Envelope.class, envelope, Envelope.class, envelope);
  }

  @Test
  void omitsAnIgnorableComponentForAnEarlierVersion() {
    Codec<Item> codec = Codecs.of(Item.class);
    Item item = new Item(1, 2, List.of(), null, "hint");
    assertThat(codec.decode(codec.encodeChunks(item, 4).toByteArray()))
        .isEqualTo(new Item(1, 2, List.of(), null, null));
    assertThat(codec.decode(codec.encodeChunks(item, 5).toByteArray())).isEqualTo(item);
  }

  @Test
  void refusesWhatAnEarlierVersionCannotDecode() {
    Item parent = new Item(1, 0, List.of(), DEFAULT_ITEM, null);
    assertThatThrownBy(() -> Codecs.of(Item.class).encodeChunks(parent, 4))
        .hasMessageContaining("Item.child needs cluster version 5, but version 4 is in use");
    assertThatThrownBy(() -> Codecs.of(Message.class).encodeChunks(new AddedMessage(), 4))
        .hasMessageContaining("AddedMessage needs cluster version 5");
    assertThatThrownBy(() -> Codecs.of(Mode.class).encodeChunks(Mode.ADDED, 4))
        .hasMessageContaining("ADDED needs cluster version 5");
    assertThat(Codecs.of(Mode.class).encodeChunks(Mode.ORIGINAL, 4).toByteArray())
        .containsExactly(0);
  }

  @Test
  void refusesToDecodeUnknownComponents() {
    byte[] bytes = Codecs.of(Message.class).encode(new Item(1, 2, List.of(), null, null));
    assertThatThrownBy(() -> Codecs.of(OldMessage.class).decode(bytes))
        .hasMessageContaining("has 1 added components, expected at most 0");
  }

  @Test
  void refusesInvalidDeclarations() {
    assertThatThrownBy(() -> Codecs.of(Misordered.class)).hasMessageContaining("must precede");
    assertThatThrownBy(() -> Codecs.of(WithoutDefault.class)).hasMessageContaining("@Nullable");
  }

  private static <A, B> void assertSameEncoding(
      Class<A> writtenType, A written, Class<B> readType, B expected) {
    byte[] bytes = Codecs.of(writtenType).encode(written);
    assertThat(Codecs.of(readType).decode(bytes)).isEqualTo(expected);
    assertThat(Codecs.of(readType).encode(expected)).isEqualTo(bytes);
  }
}
