package org.nunatak.server.security;

import java.io.IOException;
import java.io.StringReader;
import java.io.StringWriter;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.PrivateKey;
import java.security.PublicKey;
import java.security.Signature;
import java.security.cert.X509Certificate;
import java.security.interfaces.RSAKey;
import java.util.ArrayList;
import java.util.List;
import javax.net.ssl.KeyManagerFactory;
import org.bouncycastle.asn1.pkcs.PrivateKeyInfo;
import org.bouncycastle.asn1.x9.X9ObjectIdentifiers;
import org.bouncycastle.openssl.PEMKeyPair;
import org.bouncycastle.openssl.PEMParser;
import org.bouncycastle.openssl.jcajce.JcaPEMKeyConverter;
import org.bouncycastle.openssl.jcajce.JcaPEMWriter;
import org.bouncycastle.openssl.jcajce.JcaPKCS8Generator;
import org.bouncycastle.util.encoders.DecoderException;
import org.nunatak.server.files.TextFiles;

/** Keys and certificates in PEM files. */
public final class PemFiles {
  /** Replaces one file atomically and durably. */
  @FunctionalInterface
  interface TextWriter {
    void writeText(Path file, String text) throws IOException;
  }

  private PemFiles() {}

  /** Returns key managers that present the chain in {@code certificateFile}. */
  public static KeyManagerFactory readKeyManagers(Path certificateFile, Path keyFile)
      throws IOException {
    PrivateKey key = readMatchingKey(certificateFile, keyFile);
    try {
      char[] password = {};
      KeyStore keyStore = KeyStore.getInstance("JKS");
      keyStore.load(null, null);
      keyStore.setKeyEntry(
          "node", key, password, TrustedCertificates.readCertificates(certificateFile));
      KeyManagerFactory keyManagers = KeyManagerFactory.getInstance("SunX509");
      keyManagers.init(keyStore, password);
      return keyManagers;
    } catch (GeneralSecurityException e) {
      throw new IOException("cannot use " + certificateFile + ": " + e.getMessage(), e);
    }
  }

  /** Returns the key of the certificate. With another one, every handshake would fail. */
  private static PrivateKey readMatchingKey(Path certificateFile, Path keyFile) throws IOException {
    try {
      PublicKey publicKey = TrustedCertificates.readCertificates(certificateFile)[0].getPublicKey();
      for (PrivateKey key : readPrivateKeys(keyFile)) {
        if (isKeyPair(publicKey, key)) {
          return key;
        }
      }
      throw new IOException(
          "%s is not the key of %s; copy both files again".formatted(keyFile, certificateFile));
    } catch (GeneralSecurityException e) {
      throw new IOException(
          "cannot use %s as the key of %s: %s".formatted(keyFile, certificateFile, e.getMessage()),
          e);
    }
  }

  private static boolean isKeyPair(PublicKey publicKey, PrivateKey privateKey)
      throws GeneralSecurityException {
    if (publicKey instanceof RSAKey expected) {
      return privateKey instanceof RSAKey actual
          && actual.getModulus().equals(expected.getModulus());
    }
    Signature signature =
        Signature.getInstance(
            switch (publicKey.getAlgorithm()) {
              case "EC" -> "SHA256withECDSA";
              case "DSA" -> "SHA256withDSA";
              default -> publicKey.getAlgorithm();
            });
    signature.initSign(privateKey);
    signature.update(publicKey.getEncoded());
    byte[] signedBytes = signature.sign();
    signature.initVerify(publicKey);
    signature.update(publicKey.getEncoded());
    return signature.verify(signedBytes);
  }

  /** Returns at least one key. */
  static List<PrivateKey> readPrivateKeys(Path file) throws IOException {
    List<PrivateKey> keys = new ArrayList<>();
    try (PEMParser parser = new PEMParser(new StringReader(TextFiles.readText(file)))) {
      JcaPEMKeyConverter converter =
          new JcaPEMKeyConverter().setAlgorithmMapping(X9ObjectIdentifiers.id_ecPublicKey, "EC");
      for (Object entry = parser.readObject(); entry != null; entry = parser.readObject()) {
        if (entry instanceof PrivateKeyInfo key) {
          keys.add(converter.getPrivateKey(key));
        }
        if (entry instanceof PEMKeyPair keyPair) {
          keys.add(converter.getPrivateKey(keyPair.getPrivateKeyInfo()));
        }
      }
    }
    if (keys.isEmpty()) {
      throw new IOException(file + " contains no unencrypted private key");
    }
    return keys;
  }

  static void writeCertificate(Path file, X509Certificate certificate) throws IOException {
    TextFiles.writePrivateText(file, formatEntry(certificate));
  }

  static void writePrivateKey(Path file, PrivateKey key) throws IOException {
    TextFiles.writePrivateText(file, formatEntry(key));
  }

  /**
   * Replaces a certificate and its key, so that the files hold a matching pair after each write.
   * While the certificate changes, {@code keyFile} has both keys.
   */
  static void replaceKeyPair(
      Path certificateFile,
      Path keyFile,
      X509Certificate certificate,
      PrivateKey key,
      TextWriter writer)
      throws IOException {
    String previousKey;
    try {
      previousKey = formatEntry(readMatchingKey(certificateFile, keyFile));
    } catch (IOException | DecoderException _) {
      previousKey = ""; // There is no usable pair to preserve.
    }
    writer.writeText(keyFile, previousKey + formatEntry(key));
    writer.writeText(certificateFile, formatEntry(certificate));
    writer.writeText(keyFile, formatEntry(key));
  }

  private static String formatEntry(Object entry) throws IOException {
    StringWriter text = new StringWriter();
    try (JcaPEMWriter writer = new JcaPEMWriter(text)) {
      if (entry instanceof PrivateKey key) {
        writer.writeObject(new JcaPKCS8Generator(key, null));
      } else {
        writer.writeObject(entry);
      }
    }
    return text.toString();
  }
}
