package org.nunatak.sequencer.admission;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class BulkEntryPacerTest {
  @Test
  void delaysEntriesByTheirCopiesAndRefusesALongQueue() {
    BulkEntryPacer pacer = new BulkEntryPacer(0);
    // With the 8 receivers of 16 nodes, this takes half a second.
    int byteCount = (int) (BulkEntryPacer.SENT_BYTES_PER_SECOND / 16);

    assertThat(pacer.reserveBytes(byteCount, 16, 0)).isZero();
    assertThat(pacer.reserveBytes(byteCount, 16, 0)).hasMillis(500);
    assertThat(pacer.reserveBytes(byteCount, 16, 0)).isNull();
    assertThat(pacer.reserveBytes(byteCount, 16, 900_000_000)).hasMillis(100);
  }
}
