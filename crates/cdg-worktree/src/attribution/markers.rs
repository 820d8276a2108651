//! Restates the edits of a file with conflict markers as edits of its recorded text, which has none.

use cdg_core::MarkedText;

use super::proofs::apply_edits;
use crate::hooks::event::StatedEdit;

/// Returns the edits that do to `recorded` what `edits` have done to a later state of `marked`. Returns `None`
/// if they replace no marker, or if the result does not apply to `recorded`.
pub fn remove_edit_markers(
    marked: &MarkedText,
    edits: &[&StatedEdit],
    recorded: &str,
) -> Option<Vec<StatedEdit>> {
    let mut old_texts = edits.iter().filter_map(|edit| edit.old_text.as_ref());
    if !old_texts.any(|text| marked.has_markers(text)) {
        return None;
    }
    let is_applicable = |edits: &Vec<StatedEdit>| {
        let edits = Vec::from_iter(edits);
        ([false, true].into_iter())
            .any(|is_normalized| apply_edits(&edits, recorded, is_normalized).is_some())
    };
    (restate_in_original(marked, edits).filter(is_applicable))
        .or_else(|| restate_each_edit(marked, edits).filter(is_applicable))
}

fn create_edit(path: &str, old_text: String, new_text: String) -> StatedEdit {
    StatedEdit {
        path: path.to_owned(),
        old_text: Some(old_text),
        new_text,
        patch: None,
    }
}

/// For blocks that are still as they were written. An edit may cover only a part of one.
fn restate_in_original(marked: &MarkedText, edits: &[&StatedEdit]) -> Option<Vec<StatedEdit>> {
    let edited = ([false, true].into_iter())
        .find_map(|is_normalized| apply_edits(edits, &marked.text, is_normalized))?;
    let texts = [&marked.text, &edited].map(|text| marked.remove_markers(text));
    let [old, new] = (texts.each_ref()).map(|text| Vec::from_iter(text.split_inclusive('\n')));
    let is_equal = |(old, new): &(&&str, &&str)| old.lines().eq(new.lines());
    let start = old.iter().zip(&new).take_while(is_equal).count();
    let suffix_pairs = old[start..].iter().rev().zip(new[start..].iter().rev());
    let suffix_count = suffix_pairs.take_while(is_equal).count();
    // An empty old text would stand for the creation of the file.
    let context_count = usize::from(start + suffix_count == old.len());
    let [old, new] = [old, new].map(|lines| {
        let end = lines.len() - suffix_count.saturating_sub(context_count);
        lines[start.saturating_sub(context_count)..end].concat()
    });
    Some(vec![create_edit(&edits[0].path, old, new)])
}

/// For blocks that earlier edits have changed.
fn restate_each_edit(marked: &MarkedText, edits: &[&StatedEdit]) -> Option<Vec<StatedEdit>> {
    let mut restated = Vec::new();
    for edit in edits {
        let old = edit.old_text.as_ref()?;
        // Removing a marker also removes its line ending.
        let ends_in_marker = !old.ends_with('\n') && marked.has_markers(old.lines().last()?);
        let ending = if ends_in_marker { "\n" } else { "" };
        let [old, new] =
            [old, &edit.new_text].map(|text| marked.remove_markers(&format!("{text}{ending}")));
        restated.extend((old != new).then(|| create_edit(&edit.path, old, new)));
    }
    Some(restated)
}
