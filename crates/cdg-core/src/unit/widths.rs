//! The widths of a text's characters in one unit, as a copy-on-write B-tree of equal-width spans.
//!
//! Deletions never merge nodes, so the height is logarithmic in the number of spans ever inserted.

use std::ops::Range;
use std::sync::Arc;

const MAX_CHILD_COUNT: usize = if cfg!(test) { 4 } else { 32 };

#[derive(Clone)]
pub(super) struct WidthTree {
    pub scalar_count: u64,
    pub unit_count: u64,
    /// `None` in a span. The root is never a span, and only the root can be empty.
    children: Option<Arc<Vec<WidthTree>>>,
}

impl Default for WidthTree {
    fn default() -> Self {
        Self::from_children(Vec::new())
    }
}

impl WidthTree {
    pub fn new_span(scalar_count: u64, width: u64) -> Self {
        Self {
            scalar_count,
            unit_count: scalar_count * width,
            children: None,
        }
    }

    pub fn from_spans(spans: impl IntoIterator<Item = Self>) -> Self {
        let mut nodes: Vec<_> = spans
            .into_iter()
            .filter(|span| span.scalar_count > 0)
            .collect();
        while nodes.len() > MAX_CHILD_COUNT {
            let groups = nodes.chunks(MAX_CHILD_COUNT);
            nodes = groups
                .map(|group| Self::from_children(group.to_vec()))
                .collect();
        }
        Self::from_children(nodes)
    }

    fn from_children(children: Vec<Self>) -> Self {
        Self {
            scalar_count: children.iter().map(|child| child.scalar_count).sum(),
            unit_count: children.iter().map(|child| child.unit_count).sum(),
            children: Some(Arc::new(children)),
        }
    }

    /// Returns the scalar and unit offsets of the last character boundary at or before `offset`,
    /// which is in the unit that `get_length` measures and is not past the end.
    pub fn find_boundary(&self, mut offset: u64, get_length: impl Fn(&Self) -> u64) -> (u64, u64) {
        let (mut node, mut scalar_offset, mut unit_offset) = (self, 0, 0);
        while node.scalar_count != node.unit_count {
            let Some(children) = &node.children else {
                let index = offset / (get_length(node) / node.scalar_count);
                return (
                    scalar_offset + index,
                    unit_offset + index * node.get_width(),
                );
            };
            for child in children.iter() {
                node = child;
                if offset <= get_length(child) {
                    break;
                }
                offset -= get_length(child);
                scalar_offset += child.scalar_count;
                unit_offset += child.unit_count;
            }
        }
        (scalar_offset + offset, unit_offset + offset)
    }

    /// Removes the characters in `range`, in scalars.
    pub fn delete_range(&mut self, range: Range<u64>) {
        if range.is_empty() {
            return;
        }
        let scalar_count = self.scalar_count - (range.end - range.start);
        let Some(children) = self.children.as_mut().map(Arc::make_mut) else {
            *self = Self::new_span(scalar_count, self.get_width());
            return;
        };
        let mut child_start = 0;
        children.retain_mut(|child| {
            let [start, end] = [range.start, range.end]
                .map(|offset| offset.saturating_sub(child_start).min(child.scalar_count));
            child_start += child.scalar_count;
            child.delete_range(start..end);
            child.scalar_count > 0
        });
        self.scalar_count = scalar_count;
        self.unit_count = children.iter().map(|child| child.unit_count).sum();
    }

    /// Inserts a non-empty `span` into the root at `offset`, in scalars.
    pub fn insert_span(&mut self, offset: u64, span: Self) {
        if let Some(right) = self.insert_and_split(offset, span) {
            *self = Self::from_children(vec![self.clone(), right]);
        }
    }

    /// Returns the new right sibling if the insertion has split this node.
    fn insert_and_split(&mut self, mut offset: u64, span: Self) -> Option<Self> {
        self.scalar_count += span.scalar_count;
        self.unit_count += span.unit_count;
        let children = Arc::make_mut(self.children.as_mut().expect("the node is not a span"));
        let mut index = 0;
        while let Some(child) = children
            .get(index)
            .filter(|child| child.scalar_count < offset)
        {
            offset -= child.scalar_count;
            index += 1;
        }
        match children.get_mut(index) {
            None => children.push(span),
            Some(child) if child.children.is_some() => {
                let right = child.insert_and_split(offset, span)?;
                children.insert(index + 1, right);
            }
            Some(child) if child.get_width() == span.get_width() => {
                *child = Self::new_span(child.scalar_count + span.scalar_count, span.get_width());
            }
            Some(child) => {
                let [left, right] = [offset, child.scalar_count - offset]
                    .map(|scalar_count| Self::new_span(scalar_count, child.get_width()));
                let spans = [left, span, right].into_iter();
                children.splice(index..=index, spans.filter(|span| span.scalar_count > 0));
            }
        }
        if children.len() <= MAX_CHILD_COUNT {
            return None;
        }
        let right = Self::from_children(children.split_off(children.len() / 2));
        self.scalar_count -= right.scalar_count;
        self.unit_count -= right.unit_count;
        Some(right)
    }

    fn get_width(&self) -> u64 {
        self.unit_count / self.scalar_count
    }
}
