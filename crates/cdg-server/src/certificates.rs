//! The certificate authority that is generated at cluster creation.

use std::path::Path;

use rcgen::{
    BasicConstraints, CertificateParams, DnType, ExtendedKeyUsagePurpose, IsCa, Issuer, KeyPair,
    KeyUsagePurpose,
};

use crate::files::{read_text_file, write_private_file};
use crate::{NodeAddress, ServerError};

pub(crate) const CA_CERTIFICATE_FILE: &str = "ca.pem";
pub(crate) const CA_KEY_FILE: &str = "ca.key";
pub(crate) const NODE_CERTIFICATE_FILE: &str = "node.pem";
pub(crate) const NODE_KEY_FILE: &str = "node.key";

/// Writes a new authority to `directory`.
pub(crate) fn generate_authority(directory: &Path) -> Result<(), ServerError> {
    let key = generate_key()?;
    let certificate = create_authority_params().self_signed(&key)?;
    write_private_file(&directory.join(CA_KEY_FILE), key.serialize_pem())?;
    write_private_file(&directory.join(CA_CERTIFICATE_FILE), certificate.pem())
}

/// Writes a key, a certificate chain for `address` and the authority's certificate to `node_directory`.
pub(crate) fn issue_certificate(
    authority_directory: &Path,
    address: &NodeAddress,
    node_directory: &Path,
) -> Result<(), ServerError> {
    let ca_pem = read_text_file(&authority_directory.join(CA_CERTIFICATE_FILE))?;
    let ca_key = KeyPair::from_pem(&read_text_file(&authority_directory.join(CA_KEY_FILE))?)?;
    let issuer = Issuer::new(create_authority_params(), ca_key);

    let key = generate_key()?;
    let mut params = CertificateParams::new([address.get_host().to_owned()])?;
    params
        .distinguished_name
        .push(DnType::CommonName, "cdg node");
    params.extended_key_usages = vec![ExtendedKeyUsagePurpose::ServerAuth];
    params.use_authority_key_identifier_extension = true;
    // A client that pins the authority finds it at the end of the chain.
    let chain_pem = params.signed_by(&key, &issuer)?.pem() + &ca_pem;

    write_private_file(&node_directory.join(NODE_KEY_FILE), key.serialize_pem())?;
    write_private_file(&node_directory.join(NODE_CERTIFICATE_FILE), chain_pem)?;
    write_private_file(&node_directory.join(CA_CERTIFICATE_FILE), ca_pem)
}

fn create_authority_params() -> CertificateParams {
    let mut params = CertificateParams::default();
    params
        .distinguished_name
        .push(DnType::CommonName, "cdg cluster authority");
    params.is_ca = IsCa::Ca(BasicConstraints::Constrained(0));
    params.key_usages = vec![KeyUsagePurpose::KeyCertSign];
    params
}

/// P-256 signs much faster than rcgen's default, P-384, and every handshake costs one signature.
fn generate_key() -> Result<KeyPair, rcgen::Error> {
    KeyPair::generate_for(&rcgen::PKCS_ECDSA_P256_SHA256)
}
