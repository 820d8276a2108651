//! The character encodings in which blobs are searched.

use std::collections::BTreeSet;

use encoding_rs::{Encoding, UTF_16BE, UTF_16LE};

const LEGACY_ENCODINGS: &str = "big5 euc-jp euc-kr gb18030 ibm866 iso-8859-2 iso-8859-5 iso-8859-7 \
    iso-8859-15 koi8-r koi8-u macintosh shift_jis windows-874 windows-1250 windows-1251 \
    windows-1252 windows-1253 windows-1254 windows-1255 windows-1256 windows-1257 windows-1258";

fn list_legacy_encodings() -> impl Iterator<Item = &'static Encoding> {
    let labels = LEGACY_ENCODINGS.split(' ');
    labels.map(|label| Encoding::for_label(label.as_bytes()).expect("the label is standard"))
}

pub(super) fn list_encodings(text: &str) -> BTreeSet<Vec<u8>> {
    let code_points = text.chars().map(u32::from);
    let mut patterns = BTreeSet::from([
        text.as_bytes().to_vec(),
        text.encode_utf16().flat_map(u16::to_le_bytes).collect(),
        text.encode_utf16().flat_map(u16::to_be_bytes).collect(),
        code_points.clone().flat_map(u32::to_le_bytes).collect(),
        code_points.flat_map(u32::to_be_bytes).collect(),
    ]);
    for encoding in list_legacy_encodings() {
        if let (bytes, _, false) = encoding.encode(text) {
            patterns.insert(bytes.into_owned());
        }
    }
    patterns
}

/// The inverse of [`list_encodings`]: calls `visit` with each conversion of `content` to UTF-8.
/// With `is_ascii`, only ASCII text needs to be converted.
pub(super) fn visit_decodings(content: &[u8], is_ascii: bool, visit: &mut dyn FnMut(&[u8])) {
    visit(content);
    let has_nul = content.contains(&0);
    if has_nul {
        visit(&Vec::from_iter(
            content.iter().copied().filter(|&byte| byte != 0),
        ));
    }
    if is_ascii || (!has_nul && str::from_utf8(content).is_ok()) {
        return;
    }
    let list_alignments = |unit_bytes| (0..unit_bytes).filter_map(|start| content.get(start..));
    let wide = list_alignments(2).flat_map(|bytes| [(UTF_16LE, bytes), (UTF_16BE, bytes)]);
    for (encoding, bytes) in wide.chain(list_legacy_encodings().map(|encoding| (encoding, content)))
    {
        visit(encoding.decode_without_bom_handling(bytes).0.as_bytes());
    }
    for bytes in list_alignments(4) {
        for decode_unit in [u32::from_le_bytes, u32::from_be_bytes] {
            let units = bytes.as_chunks().0.iter().copied().map(decode_unit);
            visit(String::from_iter(units.filter_map(char::from_u32)).as_bytes());
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn some_decoding_restores_the_text_from_each_encoding_at_each_alignment() {
        for text in [
            "secret-123",
            "sécret-123",
            "пароль-123",
            "秘密の言葉123",
            "key-😀-123",
        ] {
            for (encoded, prefix_bytes) in list_encodings(text)
                .iter()
                .flat_map(|encoded| (0..4).map(move |count| (encoded, count)))
            {
                let (content, mut is_found) =
                    ([&b"a= "[..prefix_bytes], encoded, b" \xff"].concat(), false);
                visit_decodings(&content, text.is_ascii(), &mut |bytes| {
                    is_found |= String::from_utf8_lossy(bytes).contains(text);
                });
                assert!(is_found, "{text} in {content:?}");
            }
        }
    }
}
