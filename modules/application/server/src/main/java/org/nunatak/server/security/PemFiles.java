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
import javax.net.ssl.KeyManagerFactory;
import org.bouncycastle.asn1.pkcs.PrivateKeyInfo;
import org.bouncycastle.asn1.x9.X9ObjectIdentifiers;
import org.bouncycastle.openssl.PEMKeyPair;
import org.bouncycastle.openssl.PEMParser;
import org.bouncycastle.openssl.jcajce.JcaPEMKeyConverter;
import org.bouncycastle.openssl.jcajce.JcaPEMWriter;
import org.bouncycastle.openssl.jcajce.JcaPKCS8Generator;
import org.nunatak.server.files.TextFiles;

/** Keys and certificates in PEM files. */
public final class PemFiles {
  private PemFiles() {}

  /** Returns key managers that present the chain in {@code certificateFile}. */
  public static KeyManagerFactory readKeyManagers(Path certificateFile, Path keyFile)
      throws IOException {
    checkKeyPair(certificateFile, keyFile);
    try {
      char[] password = {};
      KeyStore keyStore = KeyStore.getInstance("JKS");
      keyStore.load(null, null);
      keyStore.setKeyEntry(
          "node",
          readPrivateKey(keyFile),
          password,
          TrustedCertificates.readCertificates(certificateFile));
      KeyManagerFactory keyManagers = KeyManagerFactory.getInstance("SunX509");
      keyManagers.init(keyStore, password);
      return keyManagers;
    } catch (GeneralSecurityException e) {
      throw new IOException("cannot use " + certificateFile + ": " + e.getMessage(), e);
    }
  }

  /** Throws unless the key belongs to the certificate. Otherwise every handshake would fail. */
  static void checkKeyPair(Path certificateFile, Path keyFile) throws IOException {
    try {
      if (!isKeyPair(
          TrustedCertificates.readCertificates(certificateFile)[0].getPublicKey(),
          readPrivateKey(keyFile))) {
        throw new IOException(
            ("%s is not the key of %s; copy both files again, or repeat the `credentials renew`"
                    + " that failed")
                .formatted(keyFile, certificateFile));
      }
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

  static PrivateKey readPrivateKey(Path file) throws IOException {
    try (PEMParser parser = new PEMParser(new StringReader(TextFiles.readText(file)))) {
      JcaPEMKeyConverter converter =
          new JcaPEMKeyConverter().setAlgorithmMapping(X9ObjectIdentifiers.id_ecPublicKey, "EC");
      for (Object entry = parser.readObject(); entry != null; entry = parser.readObject()) {
        if (entry instanceof PrivateKeyInfo key) {
          return converter.getPrivateKey(key);
        }
        if (entry instanceof PEMKeyPair keyPair) {
          return converter.getPrivateKey(keyPair.getPrivateKeyInfo());
        }
      }
      throw new IOException(file + " contains no unencrypted private key");
    }
  }

  static void writeCertificate(Path file, X509Certificate certificate) throws IOException {
    writeEntry(file, certificate);
  }

  static void writePrivateKey(Path file, PrivateKey key) throws IOException {
    writeEntry(file, new JcaPKCS8Generator(key, null));
  }

  private static void writeEntry(Path file, Object entry) throws IOException {
    StringWriter text = new StringWriter();
    try (JcaPEMWriter writer = new JcaPEMWriter(text)) {
      if (entry instanceof JcaPKCS8Generator generator) {
        writer.writeObject(generator);
      } else {
        writer.writeObject(entry);
      }
    }
    TextFiles.writePrivateText(file, text.toString());
  }
}
