//! Groups the causes of edits by the prompt that led to them.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use cdg_delta::Certainty;
use cdg_graph::DeltaId;
use cdg_web::Link;
use serde::Serialize;

use super::results::find_prompt;
use crate::messages::MessageView;

#[derive(Serialize)]
pub struct PromptView {
    pub thread: Arc<str>,
    /// For an edit that no prompt led to, it is the first message of its chain.
    #[serde(flatten)]
    pub prompt: MessageView,
    /// The highest certainty of `causes`.
    pub certainty: Certainty,
    /// The messages that made the edits.
    pub causes: BTreeSet<DeltaId>,
    pub link: String,
}

pub(super) struct PromptList<'a> {
    web_url: &'a str,
    indexes: BTreeMap<(Arc<str>, DeltaId), usize>,
    pub prompts: Vec<PromptView>,
}

impl<'a> PromptList<'a> {
    pub fn new(web_url: &'a str) -> Self {
        Self {
            web_url,
            indexes: BTreeMap::new(),
            prompts: Vec::new(),
        }
    }

    /// `chain` is a cause and its parents. Returns the index of its prompt, or `None` if it is empty.
    pub fn add_chain<'b>(
        &mut self,
        thread: &Arc<str>,
        chain: impl Iterator<Item = &'b MessageView> + Clone,
        certainty: Certainty,
    ) -> Option<usize> {
        let (cause, prompt) = (chain.clone().next()?.message, find_prompt(chain)?);
        let index = *self
            .indexes
            .entry((thread.clone(), prompt.message))
            .or_insert_with(|| {
                let link = Link {
                    thread: Some(thread),
                    message: Some(prompt.message),
                    ..Link::default()
                };
                self.prompts.push(PromptView {
                    thread: thread.clone(),
                    prompt: prompt.clone(),
                    certainty,
                    causes: BTreeSet::new(),
                    link: link.format_url(self.web_url),
                });
                self.prompts.len() - 1
            });
        let view = &mut self.prompts[index];
        view.causes.insert(cause);
        view.certainty = view.certainty.min(certainty);
        Some(index)
    }

    pub fn into_newest_first(mut self) -> Vec<PromptView> {
        self.prompts
            .sort_by_key(|view| std::cmp::Reverse((view.prompt.time, view.prompt.message)));
        self.prompts
    }
}
